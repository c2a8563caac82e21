# 2681: Small things that misled an operator

**Found by** independent tests of the clients, of outside software and of the upgrade, by models.

| how it showed | cause | fix | test |
|---|---|---|---|
| After the loss of `admin.key` alone, `init` failed though MANAGER says to run it. | It made a key only where there was no `admin.toml`. | It makes the first admin's whenever that is missing. | `a_manager_is_restored_on_a_new_machine…` |
| A change of key under a running gateway undid the operator's `chgrp`. | A refused key passed for an empty list of attachments, and the directories went. | Only the manager's list removes them. | `an_installed_gateway_has_no_port…` |
| `export --overwrite` changed the file's owner and mode. | The file is a new one. | It gets the old owner, ACL and mode, or else stays private. A first fix left out the ACL, whose mask then opened the file to its group. | `images_come_back_as_they_went_in…`, `an_export_opens_a_file_with_an_acl_to_its_group.py` |
| `export - >FILE` was not sparse. | The standard output was always taken for a pipe. | An empty file that is not appended to gets holes, and its length only at the end. | `images_come_back_as_they_went_in…` |
| A key file with spaces at its lines' ends was said to be another release's. | Only the whole text was trimmed. | Each line is. | `a_key_is_private_and_never_overwritten` |
| The package's pages linked to files that it lacks. | They were copied as they are. | Such links name `NEWS.gz`, or the path in the source. | `an_installed_page_links_only_to_installed_files` |
| A deleted snapshot counted towards the 256, though no clone needed it. | A rollback to it had passed others, which need it. | The refusal and SNAPSHOTS say so. | None |
| A flattening's progress fell to zero on another host. | No host's word on it is believed, so the next looks at all blocks again. | SNAPSHOTS says so. | None |
| The hint for a full etcd named a command that fails. | `etcdctl compaction` needs a revision. | The hint asks etcd for it. | Run once, on etcd 3.4 |
| QEMU refused the `nbds://` URI that `attach` prints. | It has no such scheme. | GUESTS gives the options. | Run once, on QEMU 7.2 |
| UPGRADING did not say how a host runs both gateways. | The package has one unit. | It has a section on that. | Run once, without systemd |
