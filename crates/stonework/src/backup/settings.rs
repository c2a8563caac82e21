//! `backup.toml`: the bucket, its secret, and the schedule.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};
use stonework_backup::{Bucket, Repository, Retention, S3Settings, Secret};
use stonework_control::{beside, name, read_toml, units};

const MAX_PARALLEL: usize = 64;

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// `s3://BUCKET` or `s3://BUCKET/PREFIX`.
    bucket: String,
    endpoint: Option<String>,
    #[serde(default = "default_region")]
    region: String,
    access_key_id: String,
    #[serde(skip_serializing)]
    secret_access_key: String,
    ca_file: Option<PathBuf>,
    pub secret_file: PathBuf,
    /// How many volumes the service backs up at once.
    #[serde(default = "default_parallel")]
    pub parallel: NonZeroUsize,
    #[serde(default)]
    pub schedule: Vec<Rule>,
}

/// How often some volumes are backed up, and for how long that is kept.
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    /// A name, or the start of names and a `*`.
    volumes: String,
    #[serde(default, deserialize_with = "time_with_unit")]
    pub every: Option<u64>,
    keep_last: Option<usize>,
    #[serde(default, deserialize_with = "time_with_unit")]
    keep_within: Option<u64>,
}

/// Elsewhere a bare number is seconds. But whoever writes `keep_within = 7` means days, and would lose a week's
/// back-ups to the next pruning.
fn time_with_unit<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
    let value = toml::Value::deserialize(from)?;
    let text = (value.as_str().filter(|it| it.contains(char::is_alphabetic)))
        .ok_or_else(|| D::Error::custom(r#"this time needs a unit, as in "12h" or "7d""#))?;
    (units::parse_seconds(text).map(Some)).map_err(D::Error::custom)
}

fn default_region() -> String {
    "us-east-1".into()
}

fn default_parallel() -> NonZeroUsize {
    NonZeroUsize::new(4).expect("it is not 0")
}

impl Settings {
    /// Reads and checks the file, and resolves its paths against it.
    pub fn load(path: &Path) -> Result<Self> {
        ensure!(
            !matches!(path.try_exists(), Ok(false)),
            "there is no file {}\nhint: write it as docs/BACKUPS.md shows, or name another with --backup-config",
            path.display()
        );
        let mut settings: Self = read_toml(path)?;
        settings.secret_file = beside(path, &settings.secret_file);
        settings.ca_file = settings.ca_file.map(|it| beside(path, &it));
        (settings.check()).with_context(|| format!("{} is not valid", path.display()))?;
        Ok(settings)
    }

    fn check(&self) -> Result<()> {
        self.place()?;
        let is_url = |it: &String| {
            let host = it.strip_prefix("https://").or(it.strip_prefix("http://"));
            host.is_some_and(|it| !it.is_empty()) && iri_string::types::UriStr::new(it).is_ok()
        };
        ensure!(
            self.endpoint.as_ref().is_none_or(is_url),
            "`endpoint` is not a URL\nhint: write it as https://HOST or https://HOST:PORT"
        );
        for (field, text) in [
            ("region", &self.region),
            ("access_key_id", &self.access_key_id),
            ("secret_access_key", &self.secret_access_key),
        ] {
            ensure!(
                !text.is_empty() && text.bytes().all(|it| it.is_ascii_graphic()),
                "`{field}` is empty, or has a space or a character that is not ASCII"
            );
        }
        ensure!(
            self.parallel.get() <= MAX_PARALLEL,
            "`parallel` is at most {MAX_PARALLEL}"
        );
        for (index, rule) in self.schedule.iter().enumerate() {
            rule.check()?;
            // Its volumes would be pruned by the earlier rule, which may keep far less.
            if let Some(earlier) = self.schedule[..index].iter().find(|it| it.covers(rule)) {
                bail!(
                    "the rule for {:?} never applies, since the one for {:?} comes first\n\
                     hint: put the narrower rule first, and give each volume only one",
                    rule.volumes,
                    earlier.volumes
                );
            }
        }
        Ok(())
    }

    /// The bucket's name, and the prefix.
    fn place(&self) -> Result<(&str, &str)> {
        let place = self.bucket.strip_prefix("s3://").unwrap_or_default();
        let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
        let is_allowed = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
        ensure!(
            !bucket.is_empty() && bucket.chars().all(is_allowed),
            "`bucket` does not name a bucket\nhint: write it as s3://BUCKET or s3://BUCKET/PREFIX"
        );
        Ok((bucket, prefix))
    }

    /// Reads the secret, and sends nothing.
    pub fn bucket(&self) -> Result<Bucket> {
        let path = self.secret_file.display();
        let bytes = fs::read(&self.secret_file).with_context(|| {
            format!(
                "cannot read the secret {path}\nhint: for a new bucket, run `stonework backup init`"
            )
        })?;
        let secret = String::from_utf8_lossy(&bytes).parse().map_err(|why| {
            anyhow!(
                "{path} holds no secret: {why}\n\
                 hint: compare it with your copy, and save the digits alone, as UTF-8, with no quotes or comments"
            )
        })?;
        self.bucket_with(secret)
    }

    pub fn bucket_with(&self, secret: Secret) -> Result<Bucket> {
        let read =
            |it: &PathBuf| fs::read(it).with_context(|| format!("cannot read {}", it.display()));
        let (bucket, prefix) = self.place()?;
        let settings = S3Settings {
            endpoint: self.endpoint.clone(),
            region: self.region.clone(),
            bucket: bucket.into(),
            prefix: prefix.into(),
            access_key_id: self.access_key_id.clone(),
            secret_access_key: self.secret_access_key.clone(),
            authorities: self.ca_file.as_ref().map_or(Ok(Vec::new()), read)?,
        };
        Ok(Bucket::on_s3(&settings, secret)?)
    }

    pub fn open(&self) -> Result<Repository> {
        Ok(Repository::open(self.bucket()?)?)
    }

    /// The first rule that matches.
    pub fn rule_for(&self, volume: &str) -> Option<&Rule> {
        self.schedule.iter().find(|rule| rule.matches(volume))
    }

    /// Unless a rule says what to keep, everything is kept.
    pub fn retention_of(&self, volume: &str) -> Retention {
        let rule = self.rule_for(volume);
        match rule.map_or((None, None), |it| (it.keep_last, it.keep_within)) {
            (None, None) => Retention::ALL,
            (last, within) => Retention {
                last: last.unwrap_or(0),
                within_seconds: within.unwrap_or(0),
            },
        }
    }
}

impl Rule {
    fn matches(&self, volume: &str) -> bool {
        match self.volumes.strip_suffix('*') {
            Some(start) => volume.starts_with(start),
            None => volume == self.volumes,
        }
    }

    /// Whether this matches every volume that `other` does. No name has a `*`, so a pattern can stand in for its names.
    fn covers(&self, other: &Self) -> bool {
        self.matches(&other.volumes)
    }

    fn check(&self) -> Result<()> {
        let volumes = &self.volumes;
        let example = (volumes.strip_suffix('*')).map_or(volumes.clone(), |it| format!("{it}x"));
        ensure!(
            name::check_volume(&example).is_ok(),
            "no volume can match {volumes:?}\nhint: write a name, or its start and one `*`, as in \"acme:*\""
        );
        ensure!(
            self.every != Some(0),
            "`every` is 0 for {volumes}\nhint: leave it out for volumes that have no schedule"
        );
        // To many programs, 0 means no limit. Here it would prune all but the newest chain.
        ensure!(
            self.keep_last != Some(0) && self.keep_within != Some(0),
            "`keep_last` or `keep_within` is 0 for {volumes}\n\
             hint: leave both out to keep everything, or write `keep_last = 1` to keep only the newest"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUCKET: &str =
        "bucket = 's3://b/p'\naccess_key_id = 'k'\nsecret_access_key = 's'\nsecret_file = 'f'\n";

    fn parse(text: &str) -> Result<Settings> {
        let settings: Settings = toml::from_str(text)?;
        settings.check().map(|()| settings)
    }

    #[test]
    fn the_first_rule_that_matches_counts() {
        let rules = "schedule = [{ volumes = 'acme:tmp' }, { volumes = 'acme:*', every = '1h', keep_last = 3 }]";
        let settings = parse(&format!("{BUCKET}{rules}")).unwrap();
        let every = |name| settings.rule_for(name).and_then(|it| it.every);

        assert_eq!(
            ["acme:tmp", "acme:tmp2", "web"].map(every),
            [None, Some(3600), None]
        );
        assert_eq!(settings.retention_of("acme:db").last, 3);
        assert_eq!(settings.retention_of("acme:tmp"), Retention::ALL);
        assert_eq!(settings.retention_of("web"), Retention::ALL);
    }

    #[test]
    fn a_mistake_is_named() {
        for (text, words) in [
            (BUCKET.replace("s3://", ""), "s3://BUCKET"),
            (BUCKET.replace("'k'", "'k '"), "access_key_id"),
            (format!("{BUCKET}endpoint = 's3.example.net'"), "not a URL"),
            (format!("{BUCKET}parallel = 1000"), "at most"),
            (
                format!("{BUCKET}schedule = [{{ volumes = '*-db' }}]"),
                "no volume can match",
            ),
            (
                format!("{BUCKET}schedule = [{{ volumes = '*', every = '0s' }}]"),
                "is 0",
            ),
        ] {
            let error = parse(&text).err().unwrap().to_string();
            assert!(error.contains(words), "{error}");
        }
    }

    #[test]
    fn a_slip_that_would_prune_too_much_is_refused() {
        for (rules, words) in [
            ("{ volumes = '*', keep_within = 7 }", "needs a unit"),
            ("{ volumes = '*', keep_within = '7' }", "needs a unit"),
            ("{ volumes = '*', every = 1 }", "needs a unit"),
            ("{ volumes = '*', keep_last = 0 }", "is 0"),
            ("{ volumes = '*', keep_within = '0d' }", "is 0"),
            ("{ volumes = '*' }, { volumes = 'acme:*' }", "never applies"),
            ("{ volumes = 'db*' }, { volumes = 'db1' }", "never applies"),
            ("{ volumes = 'db1' }, { volumes = 'db1' }", "never applies"),
        ] {
            let parsed = parse(&format!("{BUCKET}schedule = [{rules}]"));
            let error = parsed.err().unwrap().to_string();
            assert!(error.contains(words), "{error}");
        }

        let narrowest_first = "{ volumes = 'db' }, { volumes = 'db*' }, { volumes = '*' }";
        parse(&format!("{BUCKET}schedule = [{narrowest_first}]")).unwrap();
    }
}
