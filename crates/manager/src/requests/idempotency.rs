//! Which requests must not be applied twice.
//!
//! An admin who gets no response asks again, perhaps of the next leader. A second `delete` could
//! then hit a new volume of the same name, and a second `attach --force` could take the volume back
//! from whoever was given it meanwhile. So such a request carries an idempotency key, which the
//! registry commits together with the request's changes.

use stonework_control::message::AdminRequest;

/// What the response to a request shows. A request that was applied before gets that as it is now.
pub(crate) enum Subject {
    Volume(String),
    Server(String),
    Nothing,
}

/// `None` for a request that it does no harm to apply again.
pub(crate) fn subject(request: &AdminRequest) -> Option<Subject> {
    Some(match request {
        AdminRequest::CreateVolume(spec) | AdminRequest::PlaceVolume(spec, _) => {
            Subject::Volume(spec.name.clone())
        }
        AdminRequest::ResizeVolume { name, .. }
        | AdminRequest::LimitVolume { name, .. }
        | AdminRequest::Attach { volume: name, .. }
        | AdminRequest::AttachStandby { volume: name, .. }
        | AdminRequest::Detach { volume: name, .. } => Subject::Volume(name.clone()),
        AdminRequest::AddServer { name, .. } | AdminRequest::DrainServer { name, .. } => {
            Subject::Server(name.clone())
        }
        AdminRequest::DeleteVolume { .. }
        | AdminRequest::RemoveServer { .. }
        | AdminRequest::AddNode { .. }
        | AdminRequest::RemoveNode { .. }
        | AdminRequest::Revoke { .. }
        | AdminRequest::Rename { .. }
        | AdminRequest::SetRebuildRate { .. } => Subject::Nothing,
        _ => return None,
    })
}
