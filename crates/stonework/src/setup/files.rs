//! A node's key, configuration file and directories, with their owners and permissions.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, lchown};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nix::unistd::{Uid, User};
use rustix::fs::{AtFlags, CWD, Dir, Mode, OFlags, chownat, openat};
use rustix::io::Errno;
use stonework_control::{
    ManagerAddress, NodeConfig, beside, create_file, load_key, load_or_create_key, read_toml,
};
use stonework_map::NodeKey;
use toml::{Table, Value};

const ERASED_BY_UNITS: [&str; 3] = ["/tmp", "/var/tmp", "/dev/shm"];

/// A node's configuration file, which is never written over.
pub struct ConfigFile {
    /// Where it is.
    pub path: PathBuf,
    /// False if it was there already.
    pub is_new: bool,
}

/// Creates the directory and locks it, because two `join` commands at once might choose the same
/// port.
pub(crate) fn lock(directory: &Path) -> Result<File> {
    make_directory(directory)?;
    let file = File::open(directory)?;
    file.lock()?;
    Ok(file)
}

/// Refuses a data directory that a node's unit would lose. systemd gives the unit temporary
/// directories of its own, and deletes those and the account's shared memory at every stop.
pub(crate) fn check_lasts_under_unit(data_dir: &Path) -> Result<()> {
    // The path may lead through links, and its end need not exist yet.
    let mut resolved = PathBuf::new();
    for component in std::path::absolute(data_dir)?.components() {
        match component {
            Component::ParentDir => _ = resolved.pop(),
            name => resolved.push(name),
        }
        resolved = resolved.canonicalize().unwrap_or(resolved);
    }

    ensure!(
        !ERASED_BY_UNITS
            .iter()
            .any(|erased| resolved.starts_with(erased)),
        "{} would be erased whenever the node's systemd unit stops\nhint: choose a --data-dir outside {}",
        resolved.display(),
        ERASED_BY_UNITS.join(", ")
    );
    Ok(())
}

/// One node's configuration file, and the key beside it.
pub(crate) struct Files {
    pub config: PathBuf,
    pub key: PathBuf,
    role_with_unit: Option<&'static str>,
}

impl Files {
    pub fn new(directory: &Path, name: &str, role_with_unit: Option<&'static str>) -> Result<Self> {
        make_directory(directory)?;
        let config = directory.join(format!("{name}.toml"));
        let mut files = Self {
            key: config.with_extension("key"),
            config,
            role_with_unit,
        };
        if let Some(Value::String(key_file)) = files.setting("key_file")? {
            files.key = beside(&files.config, key_file.as_ref());
        }
        Ok(files)
    }

    /// Returns one setting of the configuration file, if that file exists already.
    fn setting(&self, name: &str) -> Result<Option<Value>> {
        Ok(if self.config.exists() {
            read_toml::<Table>(&self.config)?.remove(name)
        } else {
            None
        })
    }

    /// Refuses to go on if the files are those of another cluster's node.
    pub fn check_cluster(&self, manager: &ManagerAddress) -> Result<()> {
        let key = self
            .setting("manager")?
            .and_then(|table| table.get("key")?.as_str()?.parse().ok());
        ensure!(
            key.is_none_or(|key| manager.key == key),
            "{} belongs to a cluster with another manager\nhint: move it and its key away, or choose another --dir",
            self.config.display()
        );
        Ok(())
    }

    /// Loads the node's key. A key is created only if the node has no configuration file yet. A
    /// node that has such a file but no key has lost its key, and needs `token new-key`.
    pub fn key(&self) -> Result<NodeKey> {
        let key = if self.config.exists() {
            load_key
        } else {
            load_or_create_key
        }(&self.key)?;
        self.hand_over(&self.key)?;
        Ok(key)
    }

    pub fn key_name(&self) -> PathBuf {
        self.key.file_name().unwrap_or_default().into()
    }

    pub fn hand_over(&self, path: &Path) -> Result<()> {
        self.role_with_unit
            .map_or(Ok(()), |role| hand_over(path, role))
    }

    /// Makes a directory that only the node can read, and returns its absolute path.
    pub fn make_data_directory(&self, path: &Path) -> Result<PathBuf> {
        make_directory(path)?;
        fs::set_permissions(path, fs::Permissions::from_mode(0o700))?;
        let path = path.canonicalize()?;
        // The disk may come from a machine on which the account had another number.
        if let Some(role) = self.role_with_unit {
            hand_over_tree(&path, role)?;
        }
        Ok(path)
    }

    /// Writes a configuration file with the node's key, the manager's address, and `settings`.
    pub fn write_node_config(
        &self,
        manager: &ManagerAddress,
        mut settings: Table,
    ) -> Result<ConfigFile> {
        settings.extend(Table::try_from(NodeConfig {
            key_file: self.key_name(),
            manager: manager.clone(),
        })?);
        self.write_config(&settings)
    }

    /// Writes the configuration file atomically, unless it exists already.
    pub fn write_config(&self, settings: &Table) -> Result<ConfigFile> {
        let path = self.config.clone();
        let is_new = !self.config.exists();
        if is_new {
            create_file(&path, toml::to_string(settings)?.as_bytes(), 0o644)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(ConfigFile { path, is_new })
    }
}

/// Gives a file or a directory to the account that the role's unit runs as, if the package has made
/// one.
fn hand_over(path: &Path, role: &str) -> Result<()> {
    let Some(user) = account_of(role)? else {
        return Ok(());
    };
    lchown(path, Some(user.uid.as_raw()), Some(user.gid.as_raw()))
        .with_context(|| format!("cannot give {} to {}", path.display(), user.name))
}

fn account_of(role: &str) -> Result<Option<User>> {
    Ok(User::from_name(&format!("stonework-{role}"))?.filter(|_| Uid::effective().is_root()))
}

/// Hands over a directory with all that it holds.
fn hand_over_tree(path: &Path, role: &str) -> Result<()> {
    let Some(user) = account_of(role)? else {
        return Ok(());
    };
    let uid = Some(rustix::fs::Uid::from_raw(user.uid.as_raw()));
    let gid = Some(rustix::fs::Gid::from_raw(user.gid.as_raw()));
    walk(CWD, path.as_os_str(), &mut |parent, name| {
        chownat(parent, name, uid, gid, AtFlags::SYMLINK_NOFOLLOW)
    })
    .with_context(|| format!("cannot give {} to {}", path.display(), user.name))
}

/// Visits `name`, and all that it holds, each as a name in an open directory.
///
/// The account may own the tree already, and a compromised server on this machine could replace a
/// directory with a link at any moment. So no link is followed, and no path is resolved twice.
fn walk(
    parent: BorrowedFd,
    name: &OsStr,
    visit: &mut impl FnMut(BorrowedFd, &OsStr) -> Result<(), Errno>,
) -> Result<(), Errno> {
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    match openat(parent, name, flags, Mode::empty()) {
        Ok(directory) => {
            for entry in Dir::read_from(&directory)? {
                let entry = entry?;
                let child = OsStr::from_bytes(entry.file_name().to_bytes());
                if ![".", "..", "lost+found"].iter().any(|it| child == *it) {
                    walk(directory.as_fd(), child, visit)?;
                }
            }
        }
        Err(Errno::NOTDIR | Errno::LOOP) => {}
        Err(error) => return Err(error),
    }
    visit(parent, name)
}

/// Makes the directories above the manager's files, so that its account can reach what a restore
/// puts there.
pub fn prepare_restore(data_dir: &Path, key_file: &Path) -> Result<()> {
    [data_dir, key_file]
        .into_iter()
        .filter_map(Path::parent)
        .try_for_each(make_directory)
}

/// Gives the files that root has restored to the account of the manager's unit.
pub fn hand_over_restored(data_dir: &Path, key_file: &Path) -> Result<()> {
    let database = data_dir
        .read_dir()
        .into_iter()
        .flatten()
        .flatten()
        .map(|entry| entry.path());
    let paths = database.chain([data_dir.into(), key_file.into()]);
    paths
        .filter(|path| path.exists())
        .try_for_each(|path| hand_over(&path, "manager"))
}

/// Creates a directory that all users may enter, whatever the umask, because each node's account
/// must be able to reach its own files.
fn make_directory(path: &Path) -> Result<()> {
    let make = || {
        let made = stonework_control::create_directory(path)?;
        (made.iter()).try_for_each(|it| fs::set_permissions(it, fs::Permissions::from_mode(0o755)))
    };
    make().with_context(|| {
        format!(
            "cannot make {}\nhint: run this as root, or choose another place",
            path.display()
        )
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{MetadataExt, symlink};

    use super::*;

    #[test]
    fn a_directory_that_becomes_a_link_leads_no_walk_out_of_its_tree() {
        let root = tempfile::tempdir().unwrap();
        let [tree, inner, outside] = ["tree", "tree/inner", "etc"].map(|it| root.path().join(it));
        for directory in [&inner, &outside] {
            fs::create_dir_all(directory).unwrap();
            for name in ["passwd", "shadow"] {
                fs::write(directory.join(name), "").unwrap();
            }
        }
        symlink(&outside, tree.join("inner/link")).unwrap();
        let mut visited = Vec::new();
        walk(CWD, tree.as_os_str(), &mut |parent, name| {
            visited.push(rustix::fs::statat(parent, name, AtFlags::SYMLINK_NOFOLLOW)?.st_ino);
            if visited.len() == 1 {
                fs::rename(&inner, root.path().join("moved")).unwrap();
                symlink(&outside, &inner).unwrap();
            }
            Ok(())
        })
        .unwrap();

        assert!(visited.len() >= 4);
        for file in outside.read_dir().unwrap() {
            assert!(!visited.contains(&file.unwrap().metadata().unwrap().ino()));
        }
    }
}
