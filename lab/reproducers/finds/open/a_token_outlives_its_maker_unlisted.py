"""A token ends with the token that made it, or `status` and the list call it untraced.

Its maker is revoked while a manager of the last release leads again. With `control` this release revokes it.
"""

import os

from connector_kit import CONTROL, ApiCluster, play

THIS = os.environ["PATH"]
LAST = f"{os.path.dirname(os.environ['STONEWORK_LAST_RELEASE'])}:{THIS}"


def restart_manager(c, path):
    c.kill("manager")
    os.environ["PATH"] = path
    c.start("manager")
    c.wait(lambda: c.sh("volume", "list", "--json", check=False).startswith("["))


def case():
    os.environ["PATH"] = LAST
    with ApiCluster() as c:
        restart_manager(c, THIS)
        maker = c.sh("api-token", "create", "maker", "--admin")
        made = c.api("POST", "/tokens", {"name": "made", "tenant": "k8s"}, secret=maker)[1]["secret"]
        restart_manager(c, THIS if CONTROL else LAST)
        c.sh("api-token", "revoke", "maker")
        restart_manager(c, THIS)
        c.sh("status", "--wait-ok", 120)
        told = c.sh("api-token", "list") + c.sh("status")
        if c.api("GET", "/whoami", secret=made)[0] == 200 and "untraced" not in told:
            return "a token outlives its maker, and nothing calls it untraced"


play(case)
