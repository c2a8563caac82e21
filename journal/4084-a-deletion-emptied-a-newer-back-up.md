# 4084: A deletion emptied a newer back-up

**Who found it.** An independent test of back-ups, by a model.

**How it showed.** The service made a back-up while `backup delete` waited for its answer. The deletion took that one's pieces and left its manifest. A slow pruning did the same once numbers had begun again.

**The cause.** Both listed the pieces anew, and compared them with manifests that they had read long before.

**The fix.** A deletion takes only the ids that it had read, and refuses if a newer back-up builds on them. It marks them and reads again before it deletes (4080).

**The cost.** `backup delete` beside a running schedule may have to be repeated.

**The test.** `a_deletion_takes_only_what_it_has_shown`, `a_slow_pruning_spares_a_new_back_up_with_an_old_number`.
