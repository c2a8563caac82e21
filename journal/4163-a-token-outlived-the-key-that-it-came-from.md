# 4163: A token outlived the key that it came from

**Found by** an independent test with a lying admin, by a model.

**How it showed.** An admin made a token for an hour, and with that, through the API, a tenant's token for ever. After the admin's key was revoked, the second token purged a volume. The list named as its maker a token that was no longer in it.

**The cause.** A token that a token had made rested on no key. That was meant to let a platform change its own token, and it let a thief do the same.

**The fix.** Such a token now takes over its maker's keys and expires no later, and a revocation of the maker ends it. Only an admin's token can make tokens, and it cannot make another admin's, so there are no longer chains.
The key and the expiry are in the row as it has always been, so a manager of 0.3.0 enforces them too. Putting the maker's hash among the keys would have been shorter, but 0.3.0 would then take the token for ended.

At the start of each term the manager traces the tokens that 0.3.0 has made. It does so only if exactly one token has ever had the maker's name. The others stay valid, and `status` and the list name them. Ending them would have stopped every platform that has ever changed its token.
For the same reason a traced token keeps its own expiry.

**The cost.** A platform that replaces its token must make its tenants' tokens anew. The changelog says so. An untraced token can only be revoked or replaced, and not be vouched for.

**The tests.** `a_token_ends_with_whatever_it_was_made_from` and `the_last_releases_tokens_are_traced_to_their_keys_or_listed`, with three mutants.
