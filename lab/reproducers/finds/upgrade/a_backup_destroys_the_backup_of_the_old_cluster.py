"""Runs MANAGER.md's daily back-up, `manager backup /backups/stonework-$(date +%F)`, for the old cluster and for the new one.

The new release must refuse a back-up of 0.1, and leave it untouched (P92). It holds the only copy of that manager's key.
With `control` the new cluster's back-up gets another name.
"""

from upgrade_rig import OLD, Site, main


def case(is_control):
    with Site(OLD, 0, servers=0, gateways=0) as old, Site("stonework", 10, servers=0, gateways=0) as new:
        path = f"{new.d}/stonework-2027-01-09"
        old.sh("manager", "backup", path, "--config", old.config("manager"))
        with open(path, "rb") as file:
            before = file.read()

        result = new.run("manager", "backup", path + "-new" * is_control, "--config", new.config("manager"))
        with open(path, "rb") as file:
            if file.read() != before:
                return f"the back-up of 0.1, with its manager's key, was replaced; exit status {result.returncode}"


main(case)
