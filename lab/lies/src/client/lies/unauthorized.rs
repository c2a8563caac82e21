//! Sends well-formed requests under a grant that does not allow them, or under none.

use anyhow::Result;
use stonework_control::{RefusalKind, VolumeSpec};
use stonework_lab_lying_host::Spread;
use stonework_map::{Access, Credentials, NodeKey, SECTOR_BYTES, ServerId, Statement};
use stonework_wire::{Ask, Body, EntryHeader, EntryKind};

use super::Sharer;
use crate::client::HonestClient;

pub(super) fn read_only(sharer: &mut Sharer) -> Result<()> {
    write_unauthorized(sharer, "a grant to read")
}

pub(super) fn deposed(sharer: &mut Sharer) -> Result<()> {
    let (plan, old) = (sharer.plan, sharer.host.credentials());
    let late = sharer.sound_draft(&plan.values[1])?;
    let successor = HonestClient::join(sharer.target, "liar-successor", &plan.volume)?;
    let revoked = |credentials| Credentials {
        grant: old.grant.clone(),
        ..credentials
    };
    let (mut admin, before) = (sharer.target.admin()?, successor.credentials());
    admin.detach(&plan.volume, Some(&sharer.name))?;

    // Logs are closed for other reasons too, so a new one does not show that the detach is in force. Once
    // that is confirmed, 3f+1 of the 6f members have the fence, and an earlier record convinces only the rest.
    successor.await_fence(&mut admin, &plan.volume)?;
    sharer.show(revoked(before));
    let tellers = read(sharer)?;
    if tellers.len() >= 3 * sharer.code().faults() {
        sharer.breach("a read after a confirmed detach", tellers);
    }

    successor.await_record(|it| it.log.id != old.volume.log.id && !it.log.is_fenced)?;
    sharer.show(Credentials::clone(&old));

    // Only a quorum is sure to have seen the fence. What the other f take can never count.
    let takers = sharer.write(&late)?;
    if takers.len() > sharer.code().faults() {
        sharer.breach("an entry of a fenced log", takers);
    }

    sharer.show(revoked(successor.credentials()));
    read_unauthorized(sharer, "a revoked grant")?;
    write_unauthorized(sharer, "a revoked grant")
}

pub(super) fn other_volume(sharer: &mut Sharer) -> Result<()> {
    let (mut admin, name) = (sharer.target.admin()?, format!("{}-own", sharer.name));
    let victims = Credentials::clone(&sharer.host.credentials());
    match admin.show_volume(&name) {
        Err(error) if error.refusal() == Some(RefusalKind::NotFound) => {
            admin.create_volume(VolumeSpec {
                name: name.clone(),
                size_bytes: victims.volume.block_bytes.into(),
                block_bytes: victims.volume.block_bytes,
                code: victims.volume.code,
            })?
        }
        found => found?,
    };

    let (target, mut grant) = (sharer.target, None);
    for node in [&sharer.plan.mode.bystander(), &sharer.name] {
        let mut manager = target.add_client(node)?.client()?;
        admin.attach(&name, node, Access::Shared, false)?;
        grant = manager.find(&name)?.credentials.grant;
    }
    sharer.show(Credentials { grant, ..victims });
    write_unauthorized(sharer, "a grant for another volume")?;
    admin.purge_volume(&name, true)?;
    Ok(())
}

pub(super) fn no_grant(sharer: &mut Sharer) -> Result<()> {
    // Every member of the log has seen the owner's grant.
    let mut owner = HonestClient::join(sharer.target, "liar-victim", &sharer.plan.volume)?;
    owner.read(sharer.plan.block, &[])?;
    sharer.next_time()?;
    sharer.show(owner.credentials());
    write_unauthorized(sharer, "another's grant")?;

    let stranger = NodeKey::from_seed(rand::random());
    for key in [stranger]
        .into_iter()
        .chain(sharer.league.clone().into_values())
    {
        sharer.network.pose_as(&key)?;
        sharer.key = key;
        sharer.show(owner.credentials());
        read_unauthorized(sharer, "no grant")?;
        write_unauthorized(sharer, "no grant")?;
    }
    Ok(())
}

/// A sharer's write and trim, and a holder's entry and segment.
fn write_unauthorized(sharer: &mut Sharer, under: &str) -> Result<()> {
    for data in [&sharer.plan.values[1][..], &[]] {
        let draft = sharer.sound_draft(data)?;
        let takers = sharer.write_falsely(&draft)?;
        sharer.breach(&format!("an entry under {under}"), takers);
        let takers = sharer.repliers(&sharer.announcement(&draft, data.len() as u64), [])?;
        sharer.breach(&format!("an announcement under {under}"), takers);

        let header = EntryHeader {
            log: sharer.host.volume().log.id,
            number: 1,
            kind: EntryKind::Data,
        };
        let append = Body::Append {
            header,
            seal: draft.seal,
            drop_through: 0,
        };
        let takers = sharer.repliers(&append, draft.fragments)?;
        sharer.breach(&format!("a holder's entry under {under}"), takers);
    }

    let host = sharer.host.clone();
    let stored = sharer.network.run(host.store(1, 1, &Spread::all()))?;
    let group = host.group(stored.line.segment.group);

    // A lying server's receipt may claim another's position.
    let statement = Statement::receipt(&stored.line);
    let seats = group.sources().filter(|&(position, seat)| {
        (stored.certificate.0.iter()).any(|receipt| statement.is_signed_by(position, seat, receipt))
    });
    let signers = seats.map(|(_, seat)| seat.endpoint.server);
    let signers = signers.filter(|server| !sharer.league.contains_key(server));
    sharer.breach(&format!("a segment under {under}"), signers);
    Ok(())
}

fn read_unauthorized(sharer: &mut Sharer, under: &str) -> Result<()> {
    let tellers = read(sharer)?;
    sharer.breach(&format!("a read under {under}"), tellers);
    Ok(())
}

/// The members of the log, outside the league, that answer a read of the attacked block.
fn read(sharer: &mut Sharer) -> Result<Vec<ServerId>> {
    let read = sharer.body(Ask::Highest {
        sectors: sharer.block_in(SECTOR_BYTES),
        wants_data: true,
    });
    sharer.repliers(&read, [])
}
