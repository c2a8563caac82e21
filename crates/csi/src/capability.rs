//! The ways of using a volume, and the sizes, that an orchestrator may ask for.

use tonic::Status;

use crate::Result;
use crate::file_system::Kind;
use crate::names::missing;
use crate::spec::volume_capability::{AccessType, access_mode::Mode};
use crate::spec::{CapacityRange, VolumeCapability};

/// A capability that the driver supports.
pub(crate) struct Capability {
    pub(crate) is_read_only: bool,
    pub(crate) is_block: bool,
    /// The kind of file system, if one is named.
    pub(crate) kind: Option<Kind>,
    pub(crate) mount_flags: Vec<String>,
}

impl Capability {
    pub(crate) fn check(capability: Option<&VolumeCapability>) -> Result<Self> {
        let capability = capability.ok_or_else(|| missing("volume capability"))?;
        let is_read_only = match capability.access_mode.unwrap_or_default().mode() {
            Mode::SingleNodeWriter => false,
            Mode::SingleNodeReaderOnly | Mode::MultiNodeReaderOnly => true,
            _ => {
                return Err(Status::invalid_argument(
                    "the access mode is not supported; hint: use ReadWriteOnce or ReadOnlyMany",
                ));
            }
        };
        let mount = match capability
            .access_type
            .as_ref()
            .ok_or_else(|| missing("access type"))?
        {
            AccessType::Block(_) => None,
            AccessType::Mount(mount) => Some(mount),
        };

        let named = mount.filter(|it| !it.fs_type.is_empty());
        let kind = named.map(|it| {
            Kind::named(&it.fs_type).ok_or_else(|| {
                Status::invalid_argument(format!(
                    "{} is not supported; hint: use ext4 or xfs",
                    it.fs_type
                ))
            })
        });
        Ok(Self {
            is_read_only,
            is_block: mount.is_none(),
            kind: kind.transpose()?,
            mount_flags: mount.map(|it| it.mount_flags.clone()).unwrap_or_default(),
        })
    }

    /// The least size of a new volume that can be used in this way.
    pub(crate) fn min_bytes(&self) -> u64 {
        match self.is_block {
            true => 0,
            false => self.kind.unwrap_or(Kind::default_for(0)).min_bytes(),
        }
    }

    pub(crate) fn check_all(capabilities: &[VolumeCapability]) -> Result<Vec<Self>> {
        (capabilities.iter())
            .map(|it| Self::check(Some(it)))
            .collect()
    }
}

/// The least size in `range` that is a whole number of blocks, and no less than `floor_bytes`.
pub(crate) fn size_in(range: CapacityRange, floor_bytes: u64, block_bytes: u32) -> Result<u64> {
    let (Ok(required), Ok(limit)) = (
        u64::try_from(range.required_bytes),
        u64::try_from(range.limit_bytes),
    ) else {
        return Err(Status::invalid_argument("a size is negative"));
    };
    let limit = if limit == 0 { i64::MAX as u64 } else { limit };

    match required
        .max(floor_bytes)
        .next_multiple_of(block_bytes.max(1).into())
    {
        size if size <= limit => Ok(size),
        size => Err(Status::out_of_range(format!(
            "the volume needs {size} bytes, and the limit is {limit}"
        ))),
    }
}
