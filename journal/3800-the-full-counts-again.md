# The full counts again

## The questions that one machine cannot answer

1. **Does the fleet come back now?** [3643](3643-the-full-counts-come-back.md) found that 600 servers, 5,000 hosts and 40,000 volumes at 16+4 do not, after a power cut or a quick rolling restart, and its figures are those of a faulty experiment.
   One machine holds a twelfth of that and cannot drop unsynced writes. Its stand-ins have no guests, no sharers and no steward's closes. One machine for each of 30 racks, 20 for the hosts, one for the managers and one for etcd answer it.
2. **What rate do the full counts carry,** with liars in one rack and another rack lost at the peak, and which limit comes first?
3. **What share of the fleet keeps the target's load on the same machines:** 1,500 writes and 500 reads a second for each server, and 8 volumes for each host? Does a dead rack's rebuild there at most double the guests' p99?
