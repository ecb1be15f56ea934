//! A page's checksum leaves out its header, which says how to decode it. So the header is checked
//! against the page and the footer, where a wrong one would decode as other values.

use parquet::basic::{Encoding, EncodingMask, Type};
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::RowGroupReader;

const FASTPARQUET_PADDING_BYTES: usize = 8;

/// The pages of a leaf column.
pub(super) struct CheckedPages {
    pages: Box<dyn PageReader>,
    /// Those of its data pages, if the footer lists them.
    encodings: Option<EncodingMask>,
    /// The width of a definition level, or 0 if there are none.
    level_bits: u64,
    /// The size of a plain value, if it is a number.
    value_bytes: Option<usize>,
}

impl CheckedPages {
    pub fn new(group: &dyn RowGroupReader, place: usize) -> Result<CheckedPages> {
        let column = group.metadata().column(place);
        Ok(CheckedPages {
            pages: group.get_column_page_reader(place)?,
            encodings: column
                .page_encoding_stats_mask()
                .copied()
                .filter(|it| it.encodings().next().is_some()),
            level_bits: (i16::BITS - column.column_descr().max_def_level().leading_zeros()).into(),
            value_bytes: match column.column_type() {
                Type::INT32 | Type::FLOAT => Some(4),
                Type::INT64 | Type::DOUBLE => Some(8),
                _ => None,
            },
        })
    }

    fn fits(&self, page: &Page) -> bool {
        let is_listed = self.encodings.is_none_or(|listed| listed.is_set(page.encoding()));
        match *page {
            Page::DictionaryPage { .. } => true,
            // If the footer wrongly says that there are no levels, they would be read as values.
            Page::DataPage { ref buf, num_values, encoding: Encoding::PLAIN, .. }
                if self.level_bits == 0 =>
            {
                let spare =
                    self.value_bytes.map(|it| buf.len().saturating_sub(it * num_values as usize));
                is_listed && matches!(spare, None | Some(0 | FASTPARQUET_PADDING_BYTES))
            }
            Page::DataPage { .. } => is_listed,
            Page::DataPageV2 {
                ref buf,
                num_values,
                def_levels_byte_len,
                rep_levels_byte_len,
                ..
            } => {
                is_listed
                    && (self.level_bits == 0
                        || buf
                            .get(rep_levels_byte_len as usize..)
                            .and_then(|it| levels_bytes(it, num_values.into(), self.level_bits))
                            == Some(def_levels_byte_len as usize))
            }
        }
    }
}

/// How many bytes the first `count` levels of so many bits take, in Parquet's hybrid of runs and packing.
fn levels_bytes(bytes: &[u8], mut count: u64, bits: u64) -> Option<usize> {
    let mut at = 0;
    while count > 0 {
        let varint = bytes.get(at..)?;
        let varint = &varint[..=varint.iter().take(5).position(|byte| byte & 0x80 == 0)?];
        let run = varint.iter().rfold(0, |run, byte| run << 7 | u64::from(byte & 0x7f));
        let (levels, taken) =
            if run & 1 == 1 { (run / 2 * 8, run / 2 * bits) } else { (run / 2, 1) };
        (count, at) = (count.saturating_sub(levels), at + varint.len() + taken as usize);
    }
    Some(at)
}

impl Iterator for CheckedPages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        self.get_next_page().transpose()
    }
}

impl PageReader for CheckedPages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        match self.pages.get_next_page()? {
            Some(page) if !self.fits(&page) => {
                Err(ParquetError::General("a page does not fit its header".into()))
            }
            page => Ok(page),
        }
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.pages.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.pages.skip_next_page()
    }

    fn at_record_boundary(&mut self) -> Result<bool> {
        self.pages.at_record_boundary()
    }
}
