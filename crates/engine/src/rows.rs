pub(crate) struct Generation {}
impl Generation {
    pub fn changes(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> + Clone {
        std::iter::empty()
    }
}
