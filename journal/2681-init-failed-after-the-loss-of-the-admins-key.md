# 2681: `init` failed after the loss of the admin's key

**Found by** an independent test of the clients, of outside software or of the upgrade, by a model.

**How it showed.** After the loss of `admin.key` alone, `init` failed though MANAGER says to run it.

**Cause.** It made a key only where there was no `admin.toml`.

**Fix.** It makes the first admin's whenever that is missing.

**Test.** `a_manager_is_restored_on_a_new_machine_from_its_back_up_and_its_configuration_alone`.
