export const ORIGIN = 'the alias';
