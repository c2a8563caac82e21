# 2107: A bridge misread the API's refusals

**Found** by an independent test of the CSI driver, by a model. A renamed volume's pod got errors when its gateway restarted. A detached pod hung once its node's token had ended.

**Cause.** The bridge took "not found" for the attachment's end, and "unauthorized" for its going on. Neither says that.

**Fix.** After any such refusal, the attachment has ended if the gateway has removed its socket's directory. A pod that is detached while its gateway is down now waits until that runs.

**Tests:** `a_renamed_claim_gets_errors_when_its_gateway_restarts.py` and `a_detached_pod_hangs_once_its_nodes_token_has_ended.py`.
