# 2504: An empty volume holds a clone's data

**Found by** an independent test of the clients and connectors, by a model, on real processes.

**How it showed.** `POST /volumes` answered 200 for a clone of the same name and size (P161).

**Cause.** The check for "done already" ignored the volume's ancestry.

**Fix.** A volume with a parent is not the one that a creation asks for. A flattened clone counts like any volume that has been written.

**Cost.** None.

**Test.** `lab/reproducers/finds/api/an_empty_volume_of_the_api_holds_a_clones_data.py`.
