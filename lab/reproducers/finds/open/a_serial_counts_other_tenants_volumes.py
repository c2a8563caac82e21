"""P165: no answer tells a tenant whether another's volume exists. THREAT-MODEL: "Responses are screened, and carry no ids".

A volume's `serial` is its id, which comes from one counter for all tenants' volumes, snapshots and attachments. So the gap
between two of a tenant's own serials is the number of those that others have made meanwhile.
With `control`, the other tenant makes nothing.
"""

from connector_kit import CONTROL, ApiCluster, play
from rig import M, say


def case():
    with ApiCluster(capacity=[512 * M] * 6) as c:
        c.sh("tenant", "set", "rival", "--quota", "1G")
        secret = c.make_token("rival", "--tenant", "rival")
        names = iter(range(100))

        def serial():
            return int(c.must("POST", "/volumes", {"name": f"k8s:v{next(names)}", "size_bytes": M})["serial"])

        made, told = [0, 0, 0] if CONTROL else [3, 0, 7], []
        serial()
        for count in made:
            before = serial()
            for _ in range(count):
                assert c.api("POST", "/volumes", {"name": f"rival:v{next(names)}", "size_bytes": M}, secret=secret)[0] == 201
            told.append(serial() - before - 1)
        say(f"the rival made {made} volumes, and the serials say {told}")
        return f"a tenant reads from its own serials how many volumes another has made: {told}" if any(told) and told == made else None


play(case)
