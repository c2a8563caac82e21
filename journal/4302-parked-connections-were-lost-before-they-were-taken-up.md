# 4302: Parked connections were lost before they had been taken up

**Found by** an independent test of the gateway's fixes, by a model.

**How it showed.** A sharer that had all its replies was shut out by two clean restarts in quick succession, or by a restart and a reload while no manager ran. Both came with 4222.

**Cause.** While a volume was being claimed, its parked connections belonged to a thread, where a stop did not see them. And a gateway that had opened nothing let its successor take over, and dropped them.

**Fix.** They stay in the gateway's list until the claim has ended, and go to their worker under the lock that a stop takes. A reload waits until they have been taken up, and then moves them as any others. A successor whose predecessor stops meanwhile collects what that has parked.

**Cost.** Such a reload waits for the manager, as one with open volumes does. It also waits while the parked connections' volume cannot be opened.

**Test.** `a_sharers_connection_outlives_a_gateway_that_stops_before_it_has_claimed_the_volume`. The reload was checked with the tester's script only.
