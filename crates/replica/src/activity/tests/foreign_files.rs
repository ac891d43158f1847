//! Valid files of another history in the indexes that no snapshot describes.

use std::io;

use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::Model;
use crate::activity::ActivityMaintainer;
use crate::history::{Files, is_derived_name};

fn create_indexed_model(seed: u64) -> Model {
    let mut model = Model { rng: SmallRng::seed_from_u64(seed), ..Model::new() };
    (0..1600).for_each(|_| model.append_block());
    model.run_maintainer(&mut ActivityMaintainer::default(), usize::MAX);
    model.history.files.sync_all().unwrap();
    model
}

fn read_file(model: &Model, name: &str) -> Vec<u8> {
    let file = model.disk.open(name).unwrap();
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

fn open_files(model: &Model) -> io::Result<Files> {
    Files::open(&model.disk, 3, &model.history.files.get_lengths(), 1)
}

#[test]
fn start_refuses_search_and_flow_files_of_another_history() {
    let foreign = create_indexed_model(2);
    let names = foreign.disk.list().unwrap();
    for prefix in ["derived-activity-search", "derived-activity-flows"] {
        let group = Vec::from_iter(names.iter().filter(|name| name.starts_with(prefix)));
        assert!(group.len() >= 3 && group.iter().all(|name| is_derived_name(name)), "{group:?}");
        for selected in group.chunks(1).chain([&group[..]]) {
            let model = create_indexed_model(1);
            // Two histories can have the same number of pages.
            if selected.iter().all(|name| read_file(&model, name) == read_file(&foreign, name)) {
                continue;
            }
            for name in selected {
                model.disk.create(name).unwrap().write_at(0, &read_file(&foreign, name)).unwrap();
            }
            let kind = open_files(&model).err().map(|error| error.kind());
            assert_eq!(kind, Some(io::ErrorKind::InvalidData), "{selected:?}");
        }
    }
    assert!(open_files(&foreign).unwrap().activity.get_indexed_height() > 1500);
}
