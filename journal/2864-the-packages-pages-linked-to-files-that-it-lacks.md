# 2864: The package's pages linked to files that it lacks

**Found by** an independent test of the clients, of outside software or of the upgrade, by a model.

**How it showed.** The package's pages linked to files that it lacks.

**Cause.** They were copied as they are.

**Fix.** Such links name `NEWS.gz`, or the path in the source.

**Test.** `an_installed_page_links_only_to_installed_files`.
