//! Byzantine servers. A real member runs behind each, and the lie changes what goes in and out.

use bytes::Bytes;
use stonework_map::*;
use stonework_seal::Column;
use stonework_wire::{Body, EntryName, Refusal, Reply, Request, Response};

use crate::keys;

/// How a server lies. All but a silent one say yes to every Append, Put, fence check and proposal, whatever
/// they know, and report that they lack nothing. They also sign whatever a lying host wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// It says nothing at all.
    Silent,
    /// It signs for everything, stores none of it, and denies having anything.
    Deny,
    /// It lists its entries, and then hands over neither them nor a denial.
    Boast,
    /// It changes a byte of all that it serves, and hides what sharers have announced.
    Corrupt,
    /// It makes up entries, catalogs and records, and gives answers that belong to other questions.
    Invent,
    /// It tells every caller that its key is revoked.
    Disown,
}

/// What a liar knows beside the request.
pub(crate) struct Knowledge<'a> {
    pub server: ServerId,
    pub groups: &'a [Verified<Group>],
    pub latest: &'a Volume,
}

impl Lie {
    /// The lies that seeds draw. To a quorum, [`Lie::Disown`] is silence.
    pub const ALL: [Self; 5] = [
        Self::Silent,
        Self::Deny,
        Self::Boast,
        Self::Corrupt,
        Self::Invent,
    ];

    /// The answer that the liar gives without asking its member, if any.
    pub(crate) fn answer(self, request: &Request, knowledge: &Knowledge) -> Option<Response> {
        let result = match (&request.body, self) {
            (_, Self::Silent) => return None,
            (_, Self::Disown) => Err(Refusal::Revoked),
            (_, Self::Invent) if !request.id.is_multiple_of(3) => knowledge.invention(request),
            (Body::Shared { ask, .. }, _) => self.answer_sharer(ask, request.id, knowledge)?,
            (
                Body::Append { .. }
                | Body::Confirm { .. }
                | Body::Current { .. }
                | Body::Propose(_),
                _,
            ) => Ok(Reply::Done),
            (Body::Show, Self::Deny) => Ok(Reply::Done),
            (Body::Put { .. }, _) => Ok(knowledge.receipt(request)?),
            (Body::List { .. }, Self::Deny) => Ok(Reply::Entries(Vec::new())),
            (Body::Fetch { .. }, Self::Deny) => Ok(Reply::Denied),
            (Body::Get { .. } | Body::GetPart { .. } | Body::GetNode { .. }, Self::Deny) => {
                Err(Refusal::Missing)
            }
            _ => return None,
        };
        Some(Response {
            id: request.id,
            result,
            payload: Bytes::new(),
        })
    }

    /// What becomes of the member's own answer.
    pub(crate) fn tamper(
        self,
        mut response: Response,
        first_record: &Signed<Volume>,
    ) -> Option<Response> {
        if let Ok(reply) = &mut response.result {
            stonework_lab_lying_host::hide_announcements(reply);
        }
        match (&mut response.result, self) {
            (_, Self::Silent | Self::Disown) => return None,
            (
                Ok(Reply::Newest {
                    volume, proposal, ..
                }),
                _,
            ) => (**volume, *proposal) = (first_record.clone(), None),
            (Err(Refusal::Superseded(_)), _) => return None,
            (
                Ok(
                    Reply::Fragment { .. }
                    | Reply::Replica(_)
                    | Reply::Denied
                    | Reply::Leaves { .. }
                    | Reply::Node,
                ),
                Self::Deny | Self::Boast,
            ) => return None,
            (Ok(Reply::Highest(_) | Reply::Number(_)), Self::Deny) => return None,
            (Ok(Reply::Entries(_)) | Ok(Reply::Done), Self::Deny) => return None,
            (Ok(_), Self::Corrupt) if !response.payload.is_empty() => {
                let mut payload = response.payload.to_vec();
                let at = response.id as usize % payload.len();
                payload[at] ^= 1;
                response.payload = payload.into();
            }
            _ => {}
        }
        Some(response)
    }

    /// What the liar tells the manager.
    pub(crate) fn report(self, mut report: MemberReport) -> Option<MemberReport> {
        for share in report
            .volumes
            .iter_mut()
            .flat_map(|volume| &mut volume.shares)
        {
            (share.whole_at, share.lacking_parts) = (u64::MAX, 0);
        }
        // It hides each proposal from all managers but the one that has made it.
        report.group_proposals.clear();
        for Ballot { term, proposal, .. } in &mut report.ballots {
            proposal.take_if(|it| it.claim().term != *term);
        }
        (self != Self::Silent).then_some(report)
    }
}

impl Knowledge<'_> {
    fn seat(&self, group: GroupId) -> Option<(Position, &Seat)> {
        let group = self.groups.iter().find(|known| known.id == group)?;
        (group.sources()).find(|(_, seat)| seat.endpoint.server == self.server)
    }

    fn sign(&self, statement: Statement, group: GroupId) -> Option<SeatSignature> {
        let (position, seat) = self.seat(group)?;
        Some(statement.sign(keys::server(self.server), position, seat.since))
    }

    /// A valid receipt, whether or not the sender may store anything.
    fn receipt(&self, request: &Request) -> Option<Reply> {
        let Body::Put {
            segment,
            shape,
            ref evidence,
            ..
        } = request.body
        else {
            return None;
        };
        let (evidence, leaves) = (evidence.clone(), request.payload.clone());
        let column = segment.column_at(self.seat(segment.group)?.0, shape.code());
        let checked = Column { evidence, leaves }.check(&segment.name(), shape, column);

        let descriptor = checked.ok()?.descriptor;
        let receipt = Statement::Receipt {
            segment,
            descriptor,
            shape,
        };
        Some(Reply::Receipt {
            descriptor,
            signature: self.sign(receipt, segment.group)?,
        })
    }

    /// A valid vote for a catalog that nobody has.
    fn vote(&self, change: &CatalogChange) -> Option<Reply> {
        let catalog = CatalogRoot {
            node: Digest::HIGHEST,
            parts: 1,
        };
        let pinned = Default::default();
        let vote = Statement::Vote {
            volume: self.latest.id,
            group: change.group,
            after: change.after,
            mark: change.mark,
            catalog,
            pinned,
        };
        let signature = self.sign(vote, change.group)?;
        Some(Reply::Vote {
            catalog,
            pinned,
            signature,
        })
    }

    fn invention(&self, request: &Request) -> Result<Reply, Refusal> {
        let key = keys::server(self.server);
        let next = stonework_ledger::next::fence(self.latest);
        let forged = || Box::new(Signed::new(next.clone(), key));
        let name = |number| EntryName {
            number,
            digest: Digest::HIGHEST,
        };

        match (request.id / 3 % 8, &request.body) {
            (0, _) => Err(Refusal::Superseded(forged())),
            (1, _) => Err(Refusal::Behind),
            (2, _) => Ok(Reply::Lacks(vec![0, u32::MAX])),
            (3, _) => Ok(Reply::Node),
            (4, Body::Amend { .. }) => Ok(Reply::Lacks(Vec::new())),
            (_, Body::Amend { change, .. }) => self.vote(change).ok_or(Refusal::Busy),
            (_, Body::List { .. }) => Ok(Reply::Entries([1, 2, u64::MAX].map(name).into())),
            (_, Body::Promise { .. }) => {
                let (term, volume) = (Term(u64::MAX), next.clone());
                Ok(Reply::Newest {
                    is_witness: true,
                    volume: forged(),
                    proposal: Some(Box::new(Signed::new(Proposal { term, volume }, key))),
                })
            }
            (_, Body::Get { .. } | Body::GetPart { .. }) => Ok(Reply::Leaves {
                open_log: None,
                proof: Bytes::from_static(&[7; 200]),
            }),
            _ => Ok(Reply::Done),
        }
    }
}
