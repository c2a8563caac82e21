//! A volume's ID is its name in Stonework, and a snapshot's is `VOLUME@SNAPSHOT`. IDs become parts
//! of URLs and of paths, so each is checked first.

use tonic::Status;

use crate::Result;

fn is_word(word: &str) -> bool {
    word.len() <= 63
        && word.starts_with(|it: char| it.is_ascii_alphanumeric())
        && word
            .chars()
            .all(|it| it.is_ascii_alphanumeric() || "_.-".contains(it))
}

pub(crate) fn required<'a>(field: &str, value: &'a str) -> Result<&'a str> {
    match value {
        "" => Err(missing(field)),
        _ => Ok(value),
    }
}

pub(crate) fn missing(field: &str) -> Status {
    Status::invalid_argument(format!("the request has no {field}"))
}

fn checked<'a>(kind: &str, id: &'a str, is_valid: bool) -> Result<&'a str> {
    required(&format!("{kind} ID"), id)?;
    is_valid
        .then_some(id)
        .ok_or_else(|| Status::not_found(format!("no {kind} has the ID {id:?}")))
}

pub(crate) fn host(id: &str) -> Result<&str> {
    checked("node", id, is_word(id))
}

/// The driver knows only tenants' volumes. The API's `forbidden` must not pass for "not found", or
/// with the wrong tenant's token every detach and deletion would seem to succeed.
pub(crate) fn volume(id: &str) -> Result<&str> {
    let (tenant, name) = id.split_once(':').unwrap_or_default();
    checked("volume", id, is_word(tenant) && is_word(name))
}

/// The volume and the snapshot's own name.
pub(crate) fn snapshot(id: &str) -> Result<(&str, &str)> {
    let (source, name) = id.split_once('@').unwrap_or_default();
    checked("snapshot", id, volume(source).is_ok() && is_word(name))?;
    Ok((source, name))
}

/// An orchestrator may choose any name. One that Stonework would refuse is replaced by its hash.
pub(crate) fn adopt(name: &str) -> Result<String> {
    Ok(match is_word(required("name", name)?) {
        true => name.into(),
        false => format!("csi-{:.40}", blake3::hash(name.as_bytes()).to_hex()),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_cannot_lead_to_another_path() {
        for id in [
            "",
            "..",
            "a/b",
            "a?force=true",
            "a%2Fb",
            "a:",
            "a:b:c",
            "a@s",
            "-a",
        ] {
            assert!(volume(id).is_err() && host(id).is_err(), "{id}");
            assert!(snapshot(&format!("t:{id}@s")).is_err(), "{id}");
            assert!(snapshot(&format!("t:v@{id}")).is_err(), "{id}");
        }
        assert_eq!(snapshot("t:v@s").unwrap(), ("t:v", "s"));
    }

    #[test]
    fn long_names_stay_distinct() {
        let [a, b] = ["a", "b"].map(|end| adopt(&("x".repeat(100) + end)).unwrap());
        assert!(a != b && is_word(&a));
        assert_eq!(adopt("pvc-1").unwrap(), "pvc-1");
    }
}
