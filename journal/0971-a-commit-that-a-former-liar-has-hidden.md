# 0971. N971: a commit that a former liar has hidden brings a dead write back
