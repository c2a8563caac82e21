//! An attachment as the `<disk>` element of a libvirt domain.

use anyhow::{Context, Result, bail, ensure};
use iri_string::types::UriStr;
use percent_encoding::percent_decode_str;
use quick_xml::Writer;
use stonework_map::Access;

/// A guest waits for its gateway for up to a day.
const RECONNECT_DELAY_SECONDS: &str = "86400";

/// Parses the name of a virtio disk.
pub fn parse_target(name: &str) -> Result<String> {
    let letters = name.strip_prefix("vd").unwrap_or_default();
    ensure!(
        !letters.is_empty() && letters.bytes().all(|it| it.is_ascii_lowercase()),
        "that is not the name of a virtio disk\nhint: a guest's first disk is vda, and its second vdb"
    );
    Ok(name.into())
}

/// The URI is a gateway's word, so nothing in it may become markup.
pub fn disk(uri: &str, access: Access, target: &str) -> Result<String> {
    let uri = UriStr::new(uri)
        .ok()
        .context("the gateway's URI is malformed")?;
    let host = host_attributes(uri)?;
    let tls_hostname = parameter(uri, "tls-hostname");
    let export = uri.path_str().trim_start_matches('/');

    let mut driver = vec![
        ("name", "qemu"),
        ("type", "raw"),
        ("cache", "none"),
        ("discard", "unmap"),
    ];
    // A QEMU that has paused at an error repeats the write, which may undo another sharer's.
    driver.extend((access == Access::Shared).then_some(("error_policy", "report")));

    let mut xml = Writer::new_with_indent(Vec::new(), ' ', 2);
    xml.create_element("disk")
        .with_attributes([("type", "network"), ("device", "disk")])
        .write_inner_content(|xml| {
            write_leaf(xml, "driver", &driver)?;
            xml.create_element("source")
                .with_attributes([("protocol", "nbd"), ("name", export)])
                .with_attributes(
                    uri.scheme_str()
                        .starts_with("nbds")
                        .then_some(("tls", "yes")),
                )
                .with_attributes(tls_hostname.as_deref().map(|it| ("tlsHostname", it)))
                .write_inner_content(|xml| {
                    let host = Vec::from_iter(host.iter().map(|(key, value)| (*key, &**value)));
                    write_leaf(xml, "host", &host)?;
                    write_leaf(xml, "reconnect", &[("delay", RECONNECT_DELAY_SECONDS)])
                })?;
            write_leaf(xml, "target", &[("dev", target), ("bus", "virtio")])?;
            match access {
                Access::Exclusive => Ok(()),
                Access::Shared => write_leaf(xml, "shareable", &[]),
                Access::ReadOnly => write_leaf(xml, "readonly", &[]),
            }
        })?;
    Ok(String::from_utf8(xml.into_inner())?)
}

fn write_leaf(
    xml: &mut Writer<Vec<u8>>,
    name: &str,
    attributes: &[(&str, &str)],
) -> std::io::Result<()> {
    let element = xml.create_element(name);
    let element = element.with_attributes(attributes.iter().copied());
    element.write_empty().map(drop)
}

/// A value in the URI's query, unless XML could not carry it.
fn parameter(uri: &UriStr, name: &str) -> Option<String> {
    let mut pairs = uri
        .query_str()?
        .split('&')
        .filter_map(|it| it.split_once('='));
    let value = percent_decode_str(pairs.find(|it| it.0 == name)?.1).decode_utf8();
    (value.ok().map(String::from)).filter(|it| !it.contains(char::is_control))
}

fn host_attributes(uri: &UriStr) -> Result<[(&'static str, String); 2]> {
    let socket = parameter(uri, "socket");
    let address = uri
        .authority_components()
        .and_then(|it| Some((it.host(), it.port()?)));
    Ok(match (uri.scheme_str(), socket, address) {
        ("nbd+unix" | "nbds+unix", Some(path), _) => {
            [("transport", "unix".into()), ("socket", path)]
        }
        ("nbd" | "nbds", _, Some((host, port))) => [
            ("name", host.trim_matches(['[', ']']).into()),
            ("port", port.to_string()),
        ],
        _ => bail!("the gateway's URI names neither a socket nor a port"),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_attachment_has_its_element() {
        use Access::*;
        for (uri, access, expected) in [
            ("nbd://10.0.0.1:9/e", ReadOnly, "<readonly/>"),
            ("nbd://10.0.0.1:9/e", Shared, "<shareable/>"),
            ("nbd://10.0.0.1:9/e", Shared, r#"error_policy="report""#),
            ("nbds://10.0.0.1:9/e", Exclusive, r#"name="e" tls="yes""#),
            (
                "nbds+unix:///e?tls-hostname=h.example&socket=/a",
                Exclusive,
                r#"tls="yes" tlsHostname="h.example""#,
            ),
            ("nbd://[::1]:9/e", Exclusive, r#"name="::1" port="9""#),
            (
                "nbd+unix:///e?socket=/a%20%2B%26%22/%3E%3Cb",
                Exclusive,
                r#"socket="/a +&amp;&quot;/&gt;&lt;b""#,
            ),
        ] {
            let xml = disk(uri, access, "vda").unwrap();
            assert!(xml.contains(expected), "{xml}");
        }
    }

    #[test]
    fn what_libvirt_could_not_use_is_refused() {
        for uri in [
            "",
            "http://a:1/e",
            "nbd://a/e",
            "nbd+unix:///e",
            "nbd+unix:///e?socket=%1B",
        ] {
            disk(uri, Access::Exclusive, "vda").unwrap_err();
        }
        for target in ["", "vd", "sda", "vda1", "/dev/vda"] {
            parse_target(target).unwrap_err();
        }
    }
}
