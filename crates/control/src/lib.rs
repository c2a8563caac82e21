//! How nodes and admins talk to the manager: its messages, a blocking client, key files and
//! configuration.
//!
//! This crate knows nothing of how the manager decides. Records arrive
//! [`Signed`](stonework_map::Signed), and are believed for their signature, not for the link that
//! brought them.

mod address;
mod attachment;
mod backup;
mod capability;
mod client;
mod config;
mod enrolment;
mod file;
mod frame;
mod handshakes;
mod heartbeat;
mod key_file;
pub mod message;
pub mod name;
mod new_cluster;
mod overview;
mod recovery;
mod refusal;
mod release;
mod revocation;
mod revocation_list;
mod snapshot;
mod status;
mod tenancy;
mod token;
mod traffic;
mod trash;
pub mod units;
mod view;
mod volume_usage;
mod waiting;

pub use address::{ManagerAddress, has_port};
pub use attachment::{
    Attachment, Attachments, FoundAttachment, Proof, Serving, ShutOut, SignedAttachment,
};
pub use backup::{
    BACKUP_SNAPSHOT_PREFIX, BackupCounts, BackupNews, BackupRequest, BackupView, LastBackup,
    is_backup_snapshot_name,
};
pub use capability::Capability;
pub use client::{Error, ManagerClient};
pub use config::{ConfigError, NodeConfig, beside, read_toml};
pub use enrolment::Enrolment;
pub use file::{create_directory, create_file, rename_file, replace_file};
pub use heartbeat::{
    Abridger, HeartbeatReport, ManagerCommands, ReportPage, ScrubProgress, SignedRecord, Usage,
};
pub use key_file::{
    KeyFileError, create_key, destroy_key, load_key, load_or_create_key, replace_key,
};
pub use new_cluster::NewClusterMark;
pub use overview::{DatabaseSpace, GatewayLoad, Load, Overview, RequestRate};
pub use recovery::Recovered;
pub use refusal::{Cause, Failure, Refusal, RefusalKind};
pub use release::{FIRST_FORMAT, Greeting, Mismatch, ReleaseStatus, Speaker, Switch};
pub use revocation::Revocation;
pub use revocation_list::Revocations;
pub use snapshot::{
    SnapshotName, SnapshotOrigin, SnapshotSource, SnapshotState, SnapshotView,
    is_temporary_snapshot_name, is_unfinished_import, temporary_snapshot_name,
};
pub use status::{
    Confidence, Health, MoveView, ScrubView, ServerCounts, Space, Status, SuspectView,
};
pub use stonework_base::{FORMATS, Formats, Histogram, Release, since_12};
pub use stonework_map::AttachmentId;
pub use tenancy::{
    Allowance, ApiSecret, ApiTokenView, BearerRequest, ImageView, Scope, SelectedHealth, Selection,
    TENANT_SEPARATOR, TenancyRequest, TenantView, tenant_of,
};
pub use token::{BadToken, Invitation, Joined, Kind, Purpose, Token, TokenSecret};
pub use traffic::{RequestStats, Traffic};
pub use trash::{TrashRequest, TrashView};
pub use units::{BadAmount, NewSize, Rate, Size};
pub use view::{
    AttachmentView, CodeChoice, NodeView, ParentView, Placement, Role, ServerState, ServerView,
    VolumeSpec, VolumeView,
};
pub use volume_usage::{Available, VolumeIo, VolumeLoad, VolumeUsage};
pub use waiting::Waiting;
