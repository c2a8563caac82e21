//! Fuzzes what a bucket can choose: the names in its listings, the bytes of its objects, and whole replies.

use stonework_backup::{BackupId, Secret, fuzzing};

const NAME: &str = "manifests/a/1-0";

fn secret() -> Secret {
    "07".repeat(32).parse().expect("it has 64 digits")
}

pub(crate) fn run(input: &[u8]) {
    fuzzing::run(input);
    let text = String::from_utf8_lossy(input);
    if let Ok(id) = text.parse::<BackupId>() {
        assert_eq!(id.to_string(), text);
    }
    if let Some(data) = secret().open(NAME, input.into()) {
        assert_eq!(data, b"sealed");
    }
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let id = BackupId {
        number: 12,
        nonce: 0xabc,
    };
    vec![
        id.to_string().into(),
        secret().seal(NAME, b"sealed".into()),
        fuzzing::seed(),
    ]
}
