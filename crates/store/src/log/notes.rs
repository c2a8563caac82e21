//! The notes. They are few, so all are in memory, and the catalog holds them on disk.

use foldhash::HashMap;

use super::format::catalog::Delta;

struct Note {
    /// Nothing, from its removal until the next checkpoint.
    value: Option<Vec<u8>>,
    changed: bool,
}

#[derive(Default)]
pub(super) struct Notes {
    notes: HashMap<Vec<u8>, Note>,
    changed: Vec<Vec<u8>>,
}

impl Notes {
    pub fn new(saved: Vec<(Vec<u8>, Vec<u8>)>) -> Self {
        let notes = saved.into_iter().map(|(key, value)| (key, Note { value: Some(value), changed: false }));
        Self { notes: notes.collect(), changed: Vec::new() }
    }

    pub fn all(&self) -> Vec<(Vec<u8>, Vec<u8>)> {
        self.notes.iter().filter_map(|(key, note)| Some((key.clone(), note.value.clone()?))).collect()
    }

    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        let note = match self.notes.get_mut(key) {
            Some(note) => note,
            None => self.notes.entry(key.to_vec()).or_insert(Note { value: None, changed: false }),
        };
        match value {
            Some(value) => value.clone_into(note.value.get_or_insert_default()),
            None => note.value = None,
        }
        if !std::mem::replace(&mut note.changed, true) {
            self.changed.push(key.to_vec());
        }
    }

    pub fn save(&mut self, delta: &mut Delta, everything: bool) {
        if everything {
            self.changed = self.notes.keys().cloned().collect();
        }
        for key in self.changed.drain(..) {
            let Some(note) = self.notes.get_mut(&key) else { continue };
            note.changed = false;
            delta.set_note(&key, note.value.as_deref());
            if note.value.is_none() {
                self.notes.remove(&key);
            }
        }
    }
}
