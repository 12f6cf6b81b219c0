package control

// VisitField is how a client of the HTTP proxy names the visit of one request. An empty value says that it belongs to none.
const VisitField = "Wick-Visit"
