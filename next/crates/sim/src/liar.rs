//! Byzantine servers. A real member runs behind each, and the lie changes what goes in and out.

use bytes::Bytes;
use stonework_map::MemberReport;
use stonework_wire::{Body, Refusal, Reply, Request, Response};

/// How a server lies. All but a silent one say yes to every Append, fence check and proposal, whatever they
/// know, and report that they lack nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// It says nothing at all.
    Silent,
    /// It signs for everything, and then denies having anything.
    Deny,
    /// It lists its entries, and then hands over neither them nor a denial.
    Boast,
    /// It changes a byte of all that it serves.
    Corrupt,
}

impl Lie {
    /// Every lie.
    pub const ALL: [Self; 4] = [Self::Silent, Self::Deny, Self::Boast, Self::Corrupt];

    /// The answer that the liar gives without asking its member, if any. The member sees the request anyway.
    pub(crate) fn answer(self, request: &Request) -> Option<Response> {
        let result = match (&request.body, self) {
            (_, Self::Silent) => return None,
            (Body::Append { .. } | Body::Confirm { .. } | Body::Propose(_), _) => Ok(Reply::Done),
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
        first_record: &stonework_map::Signed<stonework_map::Volume>,
    ) -> Option<Response> {
        match (&mut response.result, self) {
            (_, Self::Silent) => return None,
            (Ok(Reply::Newest { volume, proposal }), _) => {
                (**volume, *proposal) = (first_record.clone(), None)
            }
            (Err(Refusal::Superseded(_)), _) => return None,
            (
                Ok(Reply::Fragment { .. } | Reply::Denied | Reply::Leaves { .. } | Reply::Node),
                Self::Deny | Self::Boast,
            ) => return None,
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
        (self != Self::Silent).then_some(report)
    }
}
