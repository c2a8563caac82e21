//! Sends well-formed writes under a grant that does not allow them, or under none.

use anyhow::Result;
use stonework_control::{RefusalKind, VolumeSpec};
use stonework_map::{Access, EXTENT_BYTES};

use super::LyingClient;
use crate::client::HonestClient;
use crate::client::network::Network;

pub(super) fn read_only(client: &mut LyingClient) -> Result<()> {
    write_unauthorized(client, "a grant to read")
}

pub(super) fn fenced(client: &mut LyingClient) -> Result<()> {
    let (early, everyone) = (client.sound_draft(0), client.everyone());
    let mut tags = client.prepare(&early, &everyone)?;
    client.collude(&early, &mut tags)?;
    client
        .target
        .admin()?
        .detach(&client.plan.volume, Some(&client.name))?;
    HonestClient::join(client.target, "liar-successor", &client.plan.volume)?
        .introduce(client.plan.block)?;

    // Only m+f members are sure to have seen the fence, so the other f may still commit the version
    // that was durable before it, and a reader would then finish that. No new version can get its
    // tags.
    client.may_write();
    let acknowledged = client.commit(&early, &tags, &everyone)?;
    let late = client.sound_draft(1);
    let givers = client.write(&late)?;
    for (what, members) in [("a Commit", acknowledged), ("a Prepare", givers)] {
        if members.len() > client.code().faults() {
            client.breach(&format!("{what} under a revoked grant"), members);
        }
    }
    Ok(())
}

pub(super) fn other_volume(client: &mut LyingClient) -> Result<()> {
    let (mut admin, name) = (client.target.admin()?, format!("{}-own", client.name));
    let (block_bytes, code) = (client.volume.block_bytes, client.code());
    match admin.show_volume(&name) {
        // Long enough to lie on every group, the victim's among them.
        Err(error) if error.refusal() == Some(RefusalKind::NotFound) => {
            admin.create_volume(VolumeSpec {
                name: name.clone(),
                size_bytes: 1024 * EXTENT_BYTES,
                block_bytes,
                code,
            })?
        }
        found => found?,
    };
    admin.attach(&name, &client.name, Access::Shared, false)?;
    let own = client
        .target
        .add_client(&client.name)?
        .client()?
        .open(&name)?
        .credentials;
    (client.named_grant, client.grant) = (Some(own.grant.id), own.grant);

    // First it shows its grant with the victim's record; then, properly, with its own volume's.
    write_unauthorized(client, "a grant shown with another volume's record")?;
    client.volume = own.volume;
    write_unauthorized(client, "a grant for another volume")?;
    admin.delete_volume(&name, true)?;
    Ok(())
}

pub(super) fn no_grant(client: &mut LyingClient) -> Result<()> {
    let mut owner = HonestClient::join(client.target, "liar-victim", &client.plan.volume)?;
    owner.introduce(client.plan.block)?;
    // Every server of the group has seen such a grant.
    (client.volume, client.grant) = (
        owner.credentials.volume.clone(),
        owner.credentials.grant.clone(),
    );
    let keys: Vec<_> = client.league.values().cloned().map(Some).collect();
    for key in [None].into_iter().chain(keys) {
        if let Some(key) = key {
            client.network = Network::new(&key)?;
        }
        client.named_grant = Some(client.grant.id);
        write_unauthorized(client, "another's grant")?;
        client.named_grant = None;
        write_unauthorized(client, "no grant")?;
    }
    Ok(())
}

/// A write and a trim, each by Prepare and then by Vouch, which any reader or member may send.
fn write_unauthorized(client: &mut LyingClient, under: &str) -> Result<()> {
    for draft in [client.sound_draft(1), client.trim_draft()] {
        let givers = client.write(&draft)?;
        client.breach(&format!("a Prepare under {under}"), givers);
        let mut tags = client.vouch(&draft)?;
        client.collude(&draft, &mut tags)?;
        client.commit(&draft, &tags, &client.everyone())?;
    }
    Ok(())
}
